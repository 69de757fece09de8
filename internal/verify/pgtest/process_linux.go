package pgtest

import "syscall"

// endWithTest has the kernel stop a process even if the test panics. PostgreSQL passes SIGQUIT on to its children.
func endWithTest(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGQUIT }
