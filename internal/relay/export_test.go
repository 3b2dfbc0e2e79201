package relay

const (
	Allowance      = allowance
	CostOfData     = costOfData
	ChannelBytes   = channelBytes
	MaxLaptopQueue = maxLaptopQueue
)
