#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/status.h"
#include "proto/deletion_log.pb.h"

// An index node signs the entries of the deletion log with the key of its certificate, so that one copy on
// any node is enough. The functions with credentials read their files, and block.
namespace callcap {

struct TlsFiles;

// Signs those of `entries` that have no signature.
Status sign_entries(const TlsFiles& credentials, std::vector<pb::DeletionLogEntry>& entries);
// Keeps those of `entries` that a node other than `supplier` has signed. Its certificate may have expired,
// and must be of a trusted CA or among `endorsed_signers`. Returns how many were removed for their CA.
StatusOr<size_t> remove_unsigned_entries(const TlsFiles& credentials, const std::string& supplier,
                                         const std::set<std::string>& endorsed_signers,
                                         std::vector<pb::DeletionLogEntry>& entries);

// An endorsement is an entry that names a certificate of another CA than that of its own signer. It carries
// that certificate's signatures over to a new CA.
std::string get_endorsement_key();
// Returns an unsigned endorsement for each of the certificates `signers` that this node's CA has not issued.
StatusOr<std::vector<pb::DeletionLogEntry>> make_endorsements(const TlsFiles& credentials,
                                                              const std::set<std::string>& signers);
std::optional<std::string> find_endorsed_signer(const pb::DeletionLogEntry& entry);

// Removes the certificate of `entry` if it is among `known_hashes`, and otherwise adds it to them.
void omit_known_certificate(pb::DeletionLogEntry& entry, std::set<uint64_t>& known_hashes);
// Returns a batch that has each certificate once.
pb::DeletionLogBatch make_log_batch(std::vector<pb::DeletionLogEntry> entries);
// Returns the entries of a batch, page or file, each with its certificate.
std::vector<pb::DeletionLogEntry> expand_certificates(
    const google::protobuf::RepeatedPtrField<pb::DeletionLogEntry>& entries);

}  // namespace callcap
