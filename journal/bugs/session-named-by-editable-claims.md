# session-named-by-editable-claims

Found by a tester, a model. A person who changed their address kept a session after `token revoke`, and a person with another's address appeared under that name in the audit log.

**Cause.** A session had only its name. OpenID Connect Core, section 5.7, makes only the subject unique and stable.

**Fix.** A session has its subject, and a revocation ends all sessions of the subjects that have used the name. A name belongs to its first subject, and any other gets `NAME#SUBJECT`. Naming all sessions by subject was rejected:
`token revoke oidc:ADDRESS` is documented, and many providers send no `email_verified`.

**Test.** `RevocationFollowsASubjectToItsOtherNames`, and `test_person_with_the_address_of_another_has_a_name_of_their_own`.

**Cost.** One permanent catalog entry for each name. A person whose account is created again gets the longer name.
