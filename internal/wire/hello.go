package wire

// ReaderProtocol may follow "http/1.1" among the protocols that a client offers in its TLS hello. It is never chosen. It says
// that no receipt waits for the connection, so that a node with little processor time can shake hands with sites first.
const ReaderProtocol = "logitx-reader"
