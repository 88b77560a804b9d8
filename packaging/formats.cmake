# CPack reads this file once for each format.
set(CPACK_PACKAGING_INSTALL_PREFIX /usr)
if(CPACK_GENERATOR STREQUAL TGZ)
  # Otherwise CPack writes a file with an absolute destination to the build machine.
  set(CPACK_SET_DESTDIR ON)
  set(CPACK_INSTALL_PREFIX /usr)
endif()
