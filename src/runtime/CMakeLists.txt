callcap_add_module(runtime DEPENDS callcap_base callcap_proto OpenSSL::SSL TEST_DEPENDS callcap_simulator)

find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(callcap_runtime PUBLIC ${IPSEC_MB_LIBRARY})
endif()
