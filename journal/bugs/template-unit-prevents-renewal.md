# A node of the template unit could not renew its certificate

**Found by** a tester (a model).

**Cause.** Both units could write only `/etc/callcap/credentials`, and an instance has its credentials elsewhere. A failed renewal was not logged.

**Fix.** The units may write under `/etc/callcap`, where the files' owners still apply. A node logs each failed renewal.

**Test.** `test_service_can_write_its_credentials`. It reads the unit, and does not run systemd.

**Cost.** A configuration file that belongs to the service's user is writable by the service.
