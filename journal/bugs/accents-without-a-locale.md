# A bank with an accent failed where no locale is set (A8)

**Found by** a reader of the libraries' documents. The JVM spells paths in the locale's encoding, which under cron or systemd is ASCII, and no option overrides that.

**Fix.** The launcher sets `C.UTF-8` when the locale knows only ASCII. **Cost.** None. **Test.** `LauncherTest`.
