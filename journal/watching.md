# Relays watch for idle streams
