callcap_add_module(tls DEPENDS callcap_fragment callcap_protocol OpenSSL::Crypto TEST_DEPENDS OpenSSL::SSL)
