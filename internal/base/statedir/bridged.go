package statedir

// BridgedFile is an empty file by which the commands remember that a folder's user needs bridges.
const BridgedFile = "bridged"
