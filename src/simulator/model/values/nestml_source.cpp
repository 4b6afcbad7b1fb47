#include "simulator/model/values/nestml_source.hpp"

#include "base/reading.hpp"
#include "simulator/nestml/tokens.hpp"

namespace spikemux::sim {

bool names_nestml(const toml::node& model) {
  return model.is_table() || model.value_or(std::string_view()).ends_with(".nestml");
}

std::string read_nestml_file(const Path& file) {
  return FileReader::open_given(file, "cannot read " + file.string()).text(nestml::most_text_bytes + 1);
}

nestml::Source read_nestml_source(const Field& model, const Path& folder, Names more_keys) {
  std::optional<Table> table;
  if (model.node().is_table()) table = model.table();
  more_keys.insert(more_keys.end(), {"file", "text", "name"});
  if (table) table->allow_only(more_keys);
  if (const auto text = table ? table->find("text") : std::nullopt) {
    const auto file = table->find("file"), name = table->find("name");
    return {file ? file->text() : "the NESTML text", text->text(), name ? name->text() : ""};
  }
  const Field file = table ? table->get("file") : model;
  try {
    read_nestml_file(folder / file.text());
  } catch (const InputError& error) {
    file.refuse(error.what());
  }
  file.refuse("cannot read " + in_quotes(file.text()));
}

}  // namespace spikemux::sim
