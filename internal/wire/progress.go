package wire

// HeaderProgress, with any value, asks a node to send "102 Processing" every second while it prepares an export or a backup.
// In those answers it has the percentage that is done.
const HeaderProgress = "Logitx-Progress"
