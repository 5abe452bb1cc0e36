# Every letter has a key
