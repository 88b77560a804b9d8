callcap_add_module(node DEPENDS callcap_api callcap_capture callcap_index callcap_sniffer callcap_store
                   TEST_DEPENDS callcap_simulator)
