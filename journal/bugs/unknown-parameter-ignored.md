# The API ignored unknown parameters

**Found by** a model that tested the API. `no_paylod=true` returned the whole dump, with its audio.

**Cause.** Each handler read the parameters that it knew, and the first of two with one name won.

**Fix.** Each route lists its parameters. Any other one, or a repeated one, gives status 400.

**Test.** `ApiTest.RefusesAParameterThatItWouldIgnore`.

**Cost.** A client that adds a parameter of its own, for example to bypass a cache, must drop it.
