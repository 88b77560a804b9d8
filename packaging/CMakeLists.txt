set(manual ${CMAKE_CURRENT_BINARY_DIR}/callcap.1.gz)
set(completion ${CMAKE_CURRENT_BINARY_DIR}/completion.bash)
add_custom_command(
  OUTPUT ${manual} ${completion}
  COMMAND callcap manual | gzip -9n > ${manual}
  COMMAND callcap completion > ${completion}
  DEPENDS callcap)
add_custom_target(generated_manuals ALL DEPENDS ${manual} ${completion})

# callcap@NAME runs a further node, such as that of a machine on a mirror port.
file(READ callcap.service unit)
string(REPLACE "/etc/callcap/callcap.toml" "/etc/callcap/%i.toml" unit "${unit}")
string(REPLACE "StateDirectory=callcap" "StateDirectory=callcap-%i" unit "${unit}")
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/callcap@.service "${unit}")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS callcap.service)

install(TARGETS callcap)
install(CODE "execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/bundle-libraries\"
  \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}\" ${static_archives} COMMAND_ERROR_IS_FATAL ANY)")
install(PROGRAMS callcap-portable debian/postinst debian/prerm DESTINATION lib/callcap)
install(FILES ${manual} DESTINATION share/man/man1)
install(FILES ${completion} DESTINATION share/bash-completion/completions RENAME callcap)
install(FILES callcap.service ${CMAKE_CURRENT_BINARY_DIR}/callcap@.service DESTINATION lib/systemd/system)
install(FILES callcap.toml DESTINATION /etc/callcap)
install(DIRECTORY monitoring DESTINATION share/callcap)
install(DIRECTORY ../docs DESTINATION share/doc/callcap)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/callcap)
install(FILES ../LICENSE DESTINATION share/doc/callcap RENAME copyright)

set(CPACK_GENERATOR DEB RPM TGZ)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/formats.cmake)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "callcap maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "per-call VoIP capture")
set(CPACK_PACKAGE_DESCRIPTION "Captures every call on a fleet of SIP proxies, media relays and gateways,
and returns any call as one pcapng file.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
# It is under the GPL, so only the administrator's explicit choice installs it.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS libbcg729-0)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_PACKAGE_RELOCATABLE OFF)
set(CPACK_RPM_PACKAGE_AUTOREQPROV OFF)
set(CPACK_RPM_PACKAGE_REQUIRES_POST /usr/sbin/useradd)
set(CPACK_RPM_COMPRESSION_TYPE gzip)
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _build_id_links none\n%define __os_install_post %{nil}")
set(CPACK_RPM_USER_FILELIST "%config(noreplace) /etc/callcap/callcap.toml")
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /usr/lib/systemd /usr/lib/systemd/system /usr/share/man
  /usr/share/man/man1 /usr/share/bash-completion /usr/share/bash-completion/completions)
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_RPM_POST_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm)
include(CPack)
