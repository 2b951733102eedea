# systemd restarted a removed voter for ever (Y6)

**Found by** a reader of the code.

**How it showed.** It was not run. A removed voter exits with 0.

**Cause.** `Restart=always` covers clean exits too.

**Fix.** `RestartPreventExitStatus=0`, which by systemd.service(5) overrides that.

**Test.** `PackagingTest` only reads the unit.
