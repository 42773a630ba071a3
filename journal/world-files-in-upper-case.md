# `deploy` ignored `leasehold.JSON` and `shop.JS`

**Found by** a model giving the commands files as people save them.

**How it showed.** The deployment was valid, without those settings or that type.

**Cause.** Names were compared exactly, and other files were skipped.

**Fix.** The command refuses a settings file or a type's script that only the case of its name excludes.

**Cost.** A world with such a file must rename or remove it.

**Test.** `WorldFilesTest`.
