set(manual ${CMAKE_CURRENT_BINARY_DIR}/callcap.1.gz)
set(completion ${CMAKE_CURRENT_BINARY_DIR}/completion.bash)
add_custom_command(
  OUTPUT ${manual} ${completion}
  COMMAND callcap manual | gzip -9n > ${manual}
  COMMAND callcap completion > ${completion}
  DEPENDS callcap)
add_custom_target(generated_manuals ALL DEPENDS ${manual} ${completion})

install(TARGETS callcap)
install(FILES ${manual} DESTINATION share/man/man1)
install(FILES ${completion} DESTINATION share/bash-completion/completions RENAME callcap)
install(FILES callcap.service DESTINATION lib/systemd/system)
install(FILES callcap.toml DESTINATION /etc/callcap)
install(DIRECTORY monitoring DESTINATION share/callcap)
install(DIRECTORY ../docs DESTINATION share/doc/callcap)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/callcap)
install(FILES ../LICENSE DESTINATION share/doc/callcap RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "callcap maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "per-call VoIP capture")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Captures every call on a fleet of SIP proxies, media relays and gateways,
and returns any call as one pcapng file.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
