callcap_add_module(runtime DEPENDS callcap_base callcap_proto OpenSSL::SSL TEST_DEPENDS callcap_simulator)
