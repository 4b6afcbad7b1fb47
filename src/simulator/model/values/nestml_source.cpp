#include "simulator/model/values/nestml_source.hpp"

#include "spikemux/errors.hpp"

namespace spikemux::sim {

bool names_nestml(const toml::node& model) {
  return model.is_table() || model.value_or(std::string_view()).ends_with(".nestml");
}

nestml::Source read_nestml_source(const Field& model, const std::filesystem::path& folder) {
  std::optional<Table> table;
  if (model.node().is_table()) table = model.table();
  if (table) table->allow_only({"file", "text", "name"});
  if (const auto text = table ? table->find("text") : std::nullopt) {
    const auto file = table->find("file"), name = table->find("name");
    return {file ? file->text() : "the NESTML text", text->text(), name ? name->text() : ""};
  }
  const Field file = table ? table->get("file") : model;
  try {
    nestml::read_file(folder / file.text());
  } catch (const InputError& error) {
    file.refuse(error.what());
  }
  file.refuse("cannot read " + in_quotes(file.text()));
}

}  // namespace spikemux::sim
