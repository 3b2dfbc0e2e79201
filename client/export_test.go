package client

// DelayTask hands out a task that does not begin until the result is called, as on a busy machine.
func (m *Manuscript) DelayTask() (run func()) {
	m.lock()
	defer m.laptop.mu.Unlock()
	task := m.laptop.replica.StartTask(m.name, func() {})
	return func() { m.run(task) }
}
