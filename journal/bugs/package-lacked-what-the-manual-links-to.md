# The package lacked files that its manual links to

**Found by** the check of the operator's tools.

**How it showed.** matchday.sh, openapi.json, the specification, the component and the changelog were missing.

**Cause.** Only docs/*.md was installed.

**Fix.** They are installed, and the links are rewritten for that folder. The journal is not packaged.

**Test.** `product.package` follows the guides' links.
