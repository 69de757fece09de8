package causal

// MessageField is the number of the protobuf field that carries a token in a gRPC stream's message. It is near the largest that protobuf allows.
const MessageField = 536_863_210
