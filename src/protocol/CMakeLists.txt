callcap_add_module(protocol DEPENDS callcap_base OpenSSL::Crypto ZLIB::ZLIB TEST_DEPENDS callcap_traffic)
