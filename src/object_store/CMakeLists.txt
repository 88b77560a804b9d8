callcap_add_module(object_store DEPENDS callcap_runtime pugixml OpenSSL::Crypto ${CMAKE_DL_LIBS})
