package api

import "time"

func init() { turn = 2 * time.Second }
