#include "launch/start/terms.hpp"

namespace spikemux::launch {
namespace {

void put_manifest(ByteWriter& writer, const std::optional<Manifest>& manifest) {
  writer.array(manifest ? to_text(*manifest) : std::string());
}

std::optional<Manifest> get_manifest(ByteReader& reader) {
  const std::string text = reader.text();
  return text.empty() ? std::optional<Manifest>() : manifest_from(text);
}

/// A run that has started comes before one that has not, and then the later revision.
auto precedence(const Manifest& manifest) { return std::pair(manifest.run != 0, manifest.revision); }

}  // namespace

Bytes Holdings::encode() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  put_manifest(writer, manifest);
  writer.put(launcher);
  writer.put(newest_epoch);
  return bytes;
}

Holdings Holdings::of(const Card& card) {
  ByteReader reader(card.holdings);
  return {get_manifest(reader), reader.get<std::uint64_t>(), reader.get<Epoch>()};
}

RunTerms RunTerms::draft(const std::map<Machine, const Card*>& cards, Machine hosts) {
  RunTerms terms{.manifest = {}, .launchers = Launchers(hosts)};
  for (const auto& [host, card] : cards) {
    Holdings holdings = Holdings::of(*card);
    terms.launchers[host] = holdings.launcher;
    terms.newest_epoch = std::max(terms.newest_epoch, holdings.newest_epoch);
    if (!holdings.manifest ||
        (terms.manifest && precedence(*holdings.manifest) <= precedence(*terms.manifest)))
      continue;
    terms.manifest = std::move(holdings.manifest);
    terms.manifest->files.clear();
    terms.origin = host;
  }
  return terms;
}

Terms RunTerms::encode() const {
  Terms terms = manifest ? Terms{manifest->run, agreement_digest(*manifest)} : Terms();
  ByteWriter writer(terms.body);
  put_manifest(writer, manifest);
  writer.put(origin);
  writer.array(launchers);
  writer.put(newest_epoch);
  return terms;
}

RunTerms RunTerms::of(const Terms& terms) {
  ByteReader reader(terms.body);
  return {get_manifest(reader), reader.get<Machine>(), reader.array<std::uint64_t>(), reader.get<Epoch>()};
}

}  // namespace spikemux::launch
