package protocol

// Vouch returns the message that asks a follower whether it has all that it has been sent. It sends the same back once that is on its disk.
func Vouch() []byte { return []byte{MsgVouch} }

// IsVouch reports whether a message is that.
func IsVouch(msg []byte) bool { return len(msg) == 1 && msg[0] == MsgVouch }
