# Leaving a dead exit when the middles are standbys
